add_source_directory(worker fetch monitoring partition tools)
