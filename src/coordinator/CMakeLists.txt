add_source_directory(coordinator input monitoring rpc scheduler state_log)
