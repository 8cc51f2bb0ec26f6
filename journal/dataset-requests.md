# Requests for a dataset
