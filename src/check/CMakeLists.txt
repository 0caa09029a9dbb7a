weft_messages(check)
weft_layer(check weft_srv6 weft_check_messages)
