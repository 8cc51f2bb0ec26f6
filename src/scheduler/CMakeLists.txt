add_source_directory(scheduler sort rpc)
