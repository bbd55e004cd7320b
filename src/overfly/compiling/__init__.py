"""Compiles the numeric kernels with numba, and keeps their machine code on disk."""
