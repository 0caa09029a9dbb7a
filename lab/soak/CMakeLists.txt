weft_layer(soak weft_sim weft_daemon weft_client)
