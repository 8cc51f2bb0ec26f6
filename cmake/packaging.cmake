# Install rules, and the .deb and the tarball that `cpack` makes from them.

install(TARGETS rangesort RUNTIME DESTINATION bin)
install(PROGRAMS deploy/nightly.sh DESTINATION bin RENAME rangesort-nightly)
install(FILES deploy/rangesort-coordinator.service deploy/rangesort-worker.service
  deploy/rangesort-nightly.service deploy/rangesort-nightly.timer
  deploy/rangesort-nightly-dst.service deploy/rangesort-nightly-dst.timer
  deploy/rangesort-prepare.service deploy/rangesort-prepare.timer
  DESTINATION lib/systemd/system)
install(FILES deploy/sysusers.conf DESTINATION lib/sysusers.d RENAME rangesort.conf)
install(FILES README.md CHANGELOG.md LICENSE DESTINATION share/doc/rangesort)
install(DIRECTORY deploy docs examples DESTINATION share/doc/rangesort
  REGEX "\\.(sh|py)$" PERMISSIONS
    OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE
  REGEX "/(__pycache__|deploy/debian)$" EXCLUDE)

# pip builds inside a source directory, which only root could write, but unpacks an archive.
set(reader_archive ${PROJECT_BINARY_DIR}/python-reader.tar.gz)
file(GLOB reader_files CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}
  python/pyproject.toml python/rangesort/*.py python/rangesort/py.typed)
add_custom_command(OUTPUT ${reader_archive} DEPENDS ${reader_files}
  COMMAND ${CMAKE_COMMAND} -E tar czf ${reader_archive} ${reader_files}
  WORKING_DIRECTORY ${PROJECT_SOURCE_DIR} VERBATIM)
add_custom_target(python_reader_archive DEPENDS ${reader_archive})
add_dependencies(rangesort python_reader_archive)
install(FILES ${reader_archive} DESTINATION share/rangesort)

set(CPACK_GENERATOR DEB TGZ)
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Fault-tolerant distributed external sort")
set(CPACK_PACKAGE_DESCRIPTION
  "Sorts text and fixed-width records in a file system or an S3 store into ordered range files.")
set(CPACK_PACKAGE_CONTACT "The rangesort project")
set(CPACK_STRIP_FILES ON)
set(CPACK_PRE_BUILD_SCRIPTS ${CMAKE_CURRENT_LIST_DIR}/package_modes.cmake)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION utils)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-sysusers")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS ca-certificates)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/deploy/debian/postinst)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
