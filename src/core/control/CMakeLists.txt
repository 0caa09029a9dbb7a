find_package(ZLIB REQUIRED)
weft_messages(control)
weft_layer(control weft_transport weft_control_messages ZLIB::ZLIB)
