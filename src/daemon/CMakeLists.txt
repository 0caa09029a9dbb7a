weft_layer(daemon weft_node weft_config weft_client_protocol)
weft_program(weftd daemon)
