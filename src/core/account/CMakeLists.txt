find_package(nlohmann_json REQUIRED)
weft_messages(account)
weft_layer(account weft_settings weft_account_messages nlohmann_json::nlohmann_json)
