weft_layer(daemon weft_node weft_check weft_client_protocol)
weft_program(weftd daemon)
