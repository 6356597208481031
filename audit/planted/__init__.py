"""Bugs that are planted in a throwaway copy of Phantom, to show that the audit would notice them.

`bugs` lists them, `edit` finds their places in the source, and `scripts/plant-bugs` runs `__main__`.
"""
