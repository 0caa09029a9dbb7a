weft_layer(membership weft_base)
