# cmake --install build --prefix PREFIX: the programs, the library and the plugins.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

install(TARGETS weft weftd weft-controller nccl-net-weft LIBRARY DESTINATION ${CMAKE_INSTALL_LIBDIR})
# Daemons look for DPDK's plugin beside themselves, and where it is installed.
file(RELATIVE_PATH library_from_program ${CMAKE_INSTALL_FULL_BINDIR} ${CMAKE_INSTALL_FULL_LIBDIR})
set_target_properties(weft weftd PROPERTIES
  BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH "$ORIGIN;$ORIGIN/${library_from_program}")
if(TARGET weft-dpdk)
  install(TARGETS weft-dpdk LIBRARY DESTINATION ${CMAKE_INSTALL_LIBDIR} COMPONENT dpdk)
endif()
install(TARGETS weft_shared EXPORT weft)
install(DIRECTORY include/weft TYPE INCLUDE)

set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/weft)
install(EXPORT weft NAMESPACE weft:: FILE weft-config.cmake DESTINATION ${package_folder})
write_basic_package_version_file(weft-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/weft-config-version.cmake DESTINATION ${package_folder})

# Relative to the file itself, so that it is right for any --prefix, and after a move.
file(RELATIVE_PATH include_from_library ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
file(CONFIGURE OUTPUT weft.pc @ONLY CONTENT [[
libdir=${pcfiledir}/..
includedir=${libdir}/@include_from_library@

Name: weft
Description: Collectives and durable transfers over a host-steered fabric
Version: @PROJECT_VERSION@
Cflags: -I${includedir}
Libs: -L${libdir} -lweft
]])
install(FILES ${PROJECT_BINARY_DIR}/weft.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
