add_source_directory(rpc net proto)
