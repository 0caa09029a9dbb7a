weft_layer(transport weft_steering)
