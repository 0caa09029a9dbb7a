find_package(Boost 1.74 CONFIG REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
weft_layer(io weft_topology spdlog::spdlog Threads::Threads Boost::headers)
