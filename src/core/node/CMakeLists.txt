weft_layer(node weft_membership weft_files weft_control)
