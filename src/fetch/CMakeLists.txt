add_source_directory(fetch run rpc)
