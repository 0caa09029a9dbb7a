weft_layer(sim weft_network)
