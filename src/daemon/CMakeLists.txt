weft_layer(daemon weft_node weft_check weft_client_protocol ${CMAKE_DL_LIBS})
weft_program(weftd daemon)
