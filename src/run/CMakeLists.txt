add_source_directory(run sort)
set_source_files_properties(block_hash_avx2.cc PROPERTIES COMPILE_OPTIONS -mavx2)
