add_source_directory(sort base)
