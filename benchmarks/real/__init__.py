"""The parts of `machines.py`: what a night is, what each machine does in one, and the table of figures."""
