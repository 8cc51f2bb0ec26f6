add_source_directory(columnar sort)
