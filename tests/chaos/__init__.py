"""Random faults under client load, a recorded history, and a checker of that history."""
