add_source_directory(worker fetch partition tools)
