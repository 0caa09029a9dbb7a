find_package(nlohmann_json REQUIRED)
weft_messages(account)
weft_layer(account weft_settings weft_account_messages nlohmann_json::nlohmann_json)
# libweft links the rest of this layer, and must not come to need protobuf by it.
set_source_files_properties(encoding.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
