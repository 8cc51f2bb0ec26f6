add_source_directory(sort proto)
