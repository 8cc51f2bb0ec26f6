add_source_directory(storage base)
