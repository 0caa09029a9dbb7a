# What the controller adds to the runtime layer: its stores, its HTTP server and its web page.
find_package(SQLite3 REQUIRED)
find_package(Boost 1.74 CONFIG REQUIRED)

weft_embed_page(page html css js)
configure_file(controller/web_page.cc.in web_page.cc @ONLY)

target_sources(weft_runtime PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/web_page.cc)
target_link_libraries(weft_runtime PUBLIC SQLite::SQLite3 PRIVATE Boost::headers)
