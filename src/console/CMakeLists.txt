add_source_directory(console client monitoring)
