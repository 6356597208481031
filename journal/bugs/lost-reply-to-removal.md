# One lost reply to the removal of `_SUCCESS` failed an export

**State:** mended. **Found by** an independent attempt to break the mends.

**How it showed.** `export --replace` failed on SeaweedFS, and left the earlier table without its marker.

**Cause.** That server answers a conditional removal of an object that has gone with 412, and only 404 was forgiven.

**Fix.** After a 412 the object is looked for, and if it has gone the removal has succeeded.

**Test.** None in the repository. The tester's script, with a proxy that drops that reply, holds now.
