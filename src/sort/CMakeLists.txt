add_source_directory(sort rpc)
