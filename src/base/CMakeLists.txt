add_source_directory(base)
set_source_files_properties(version.cc PROPERTIES
  COMPILE_DEFINITIONS RANGESORT_VERSION="${PROJECT_VERSION}")
