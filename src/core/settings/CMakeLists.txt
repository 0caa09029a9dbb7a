weft_layer(settings weft_wire)
