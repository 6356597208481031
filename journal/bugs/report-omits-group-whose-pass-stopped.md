# A batch's report left out a group whose only pass was stopped

**State:** mended. **Found by** `any_number_of_groups_agrees_with_the_reference`, which failed in about one run of five on a busy host, on 0.2.0 too.

**How it showed.** A batch with `--groups 4` reported `"groups": 3`, while its timeline had four groups at work. No answer was wrong.

**Cause.** The figure counted the groups that had given an answer. One group's first pass was a `cycles` job from a few sources, which waited one to three seconds for its rows, was stopped, and ran again elsewhere.
The other groups ended the batch meanwhile. A pass that still reads its input says nothing of idle cores for ten seconds, so its group was given no second one.

**Fix.** The figure also counts the groups that the timeline shows at work together.

**Test.** `a_group_has_worked_on_a_batch_although_its_only_pass_was_stopped`. The test that found it is unchanged.

**Cost.** None. That such a group idles for those seconds costs a short batch some time, and is not mended.
