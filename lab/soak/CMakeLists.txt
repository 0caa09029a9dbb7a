weft_layer(soak weft_sim)
