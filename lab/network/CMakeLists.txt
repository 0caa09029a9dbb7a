weft_layer(network weft_scenario weft_node)
