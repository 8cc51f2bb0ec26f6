add_source_directory(client input rpc)
