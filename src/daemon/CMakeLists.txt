weft_layer(daemon weft_node weft_srv6 weft_client_protocol)
weft_program(weftd daemon)
