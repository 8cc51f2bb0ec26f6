"""The parts of run_cluster.py."""
