add_source_directory(output compression sort storage)
