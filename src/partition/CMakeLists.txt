add_source_directory(partition run)
