find_package(nlohmann_json REQUIRED)
weft_layer(scenario weft_account weft_collective weft_config nlohmann_json::nlohmann_json)
