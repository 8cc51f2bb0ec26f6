add_source_directory(sort proto)
set_source_files_properties(byte_hash_avx2.cc PROPERTIES COMPILE_OPTIONS -mavx2)
