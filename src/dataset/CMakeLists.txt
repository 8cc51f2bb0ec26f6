add_source_directory(dataset sort storage rpc)
