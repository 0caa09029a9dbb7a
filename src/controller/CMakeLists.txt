find_package(nlohmann_json REQUIRED)
find_package(SQLite3 REQUIRED)
weft_layer(controller weft_node weft_config SQLite::SQLite3 nlohmann_json::nlohmann_json)
weft_program(weft-controller controller)

weft_embed_page(page html css js)
weft_embed_page(explain js)
configure_file(web_page.cc.in web_page.cc @ONLY)
target_sources(weft_controller PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/web_page.cc)
