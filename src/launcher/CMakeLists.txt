add_source_directory(launcher client coordinator worker)
