add_source_directory(client rpc sort storage)
