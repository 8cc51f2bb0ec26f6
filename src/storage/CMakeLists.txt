add_source_directory(storage rpc)
