weft_layer(health weft_settings)
