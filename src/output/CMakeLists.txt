add_source_directory(output sort storage)
