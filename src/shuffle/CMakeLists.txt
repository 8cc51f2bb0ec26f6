add_source_directory(shuffle sort rpc)
