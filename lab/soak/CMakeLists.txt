# Only two folders need the library and the daemon. The rest can be linked without them.
file(GLOB_RECURSE plans CONFIGURE_DEPENDS *.cc)
list(FILTER plans EXCLUDE REGEX "/soak/(clients|elastic)/")
add_library(weft_soak_plans STATIC ${plans})
target_link_libraries(weft_soak_plans PUBLIC weft_sim)

file(GLOB clients CONFIGURE_DEPENDS clients/*.cc elastic/*.cc)
add_library(weft_soak STATIC ${clients})
target_link_libraries(weft_soak PUBLIC weft_soak_plans weft_daemon weft_client)
