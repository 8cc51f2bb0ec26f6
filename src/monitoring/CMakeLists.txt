add_source_directory(monitoring net proto)

# Embeds the status page: each file becomes a raw string literal that status_api.cc includes.
file(GLOB page_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} page/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${page_files})
foreach(page_file ${page_files})
  file(READ ${page_file} page_content)
  file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/${page_file}.inc
    CONTENT "R\"page(@page_content@)page\"" @ONLY)
endforeach()
