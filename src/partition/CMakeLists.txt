add_source_directory(partition sort)
