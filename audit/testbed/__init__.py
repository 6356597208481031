"""A cluster of real processes on this host, with networks and disks that the faults can break."""
