# L29. With L21's fix, a launcher could grow without bound again

**Showed.** In a test, a launcher with room for one worker had one that hung, and the later ones stopped themselves. It let in all thirty that it was asked for.

**Found by:** not recorded.

**Cause.** [L21](l21-hung-workers-keep-their-places.md)'s trials were limited to one a second, on the view that each ends in ten or takes another's place. One that is stopped does neither. Nor, by our reading, does one that sleeps where no signal reaches it.

**Fix.** No trial begins while the launcher has ten workers over its capacity.

**Cost.** A launcher that overlooks ten paused workers starts no trial.

**Test.** `launcher.TestTrialsThatDoNotEndAreFew`.
