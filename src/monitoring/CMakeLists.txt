add_source_directory(monitoring net proto)

# Embeds the status page: each file becomes an element of kPageAssets in status_api.cc.
file(GLOB page_files CONFIGURE_DEPENDS page/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${page_files})
foreach(page_file ${page_files})
  file(READ ${page_file} content)
  string(REGEX REPLACE "^.*/(index\\.html)?" "/" path ${page_file})
  string(REGEX REPLACE "^.*\\." "text/" type ${page_file})
  string(REPLACE "/js" "/javascript" type ${type})
  string(APPEND assets "{\"${path}\", \"${type}; charset=utf-8\", R\"page(${content})page\"},\n")
endforeach()
file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/page_assets.inc CONTENT "@assets@" @ONLY)
