# VP5. A volume's group locked Mayfly out of its secret

**Showed.** Kubernetes opens a volume to the pod's `fsGroup` at each mount. The second pod refused its own secret, and so did one with a mounted Secret.

**Found by** a model tester, from what other systems' operators have met.

**Cause.** Any right of the group was refused.

**Fix.** The group may have rights if it is one of the process's own. To tighten the file would not do for a mounted Secret, which is root's and read-only.

**Test.** `keyring.TestASecretMayBeOpenOnlyToAGroupOfTheProcess`.
