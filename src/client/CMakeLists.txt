add_source_directory(client console rpc sort storage)
