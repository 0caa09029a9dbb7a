weft_layer(node weft_files weft_control)
