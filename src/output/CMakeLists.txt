add_source_directory(output compression provenance storage text)
