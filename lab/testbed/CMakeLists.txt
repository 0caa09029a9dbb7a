find_package(OpenSSL REQUIRED COMPONENTS SSL)
weft_messages(testbed)
weft_layer(testbed weft_network weft_daemon weft_controller weft_client weft_testbed_messages
           OpenSSL::SSL)
