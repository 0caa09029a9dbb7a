weft_layer(steering weft_health)
