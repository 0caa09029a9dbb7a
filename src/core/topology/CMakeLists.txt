weft_layer(topology weft_base)
