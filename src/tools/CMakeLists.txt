add_source_directory(tools input)
