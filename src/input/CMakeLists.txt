add_source_directory(input output)
