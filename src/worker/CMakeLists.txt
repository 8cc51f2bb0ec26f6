add_source_directory(worker fetch tools)
