# `./dev package`: all that install.cmake installs, as a Debian package, with the systemd units.
# DPDK's plugin is a second package, since only it depends on DPDK.
install(FILES deploy/weft.service deploy/weft-controller.service deploy/weft-testbed.service
        deploy/weft-ports.service DESTINATION lib/systemd/system)
install(FILES deploy/debian/sysusers.conf DESTINATION lib/sysusers.d RENAME weft.conf)
install(CODE "
  set(SOURCE \"${PROJECT_SOURCE_DIR}\")
  cmake_path(APPEND CMAKE_INSTALL_PREFIX \"${CMAKE_INSTALL_DOCDIR}\" OUTPUT_VARIABLE DESTINATION)
  include(\"${PROJECT_SOURCE_DIR}/cmake/documents.cmake\")")

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The Weft project <weft@localhost>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "fabric in which each host chooses the path of every packet")
set(CPACK_PACKAGE_DESCRIPTION "The host daemon, the controller, the weft command, libweft with its
headers, the NCCL plugin, and units for systemd.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_UNSPECIFIED_PACKAGE_NAME weft)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-sysusers")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS iproute2)
set(CPACK_DEBIAN_UNSPECIFIED_PACKAGE_CONTROL_EXTRA postinst prerm postrm)
list(TRANSFORM CPACK_DEBIAN_UNSPECIFIED_PACKAGE_CONTROL_EXTRA PREPEND ${PROJECT_SOURCE_DIR}/deploy/debian/)
set(CPACK_DEBIAN_DPDK_DESCRIPTION "The plugin with which the host daemon bypasses the kernel.")
set(CPACK_DEBIAN_DPDK_PACKAGE_DEPENDS
    "weft (= ${PROJECT_VERSION}), librte-mempool-ring23, librte-net-mlx5-23, librte-net-null23")
set(CPACK_DEBIAN_DPDK_PACKAGE_RECOMMENDS rdma-core)
include(CPack)
