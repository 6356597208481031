# Rehearsing the real size

Phantom is meant for 3e9 vertices and 6e10 edges, and had never run above 5e9 edges. This entry has what rehearsals of that night broke.
