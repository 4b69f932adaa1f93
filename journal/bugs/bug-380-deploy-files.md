# Bug 380: the deploy files did not do what the guide said

**Found by** an independent tester of the operator's tools (a model), from Kubernetes' and Docker's own rules.

**How it showed.** Played on real servers, an update stopped a third pod of five, and the ledger with it. By reading, a container stayed down after a reboot, a webhook in the image could trust no public receiver, and each pod mounted all machines' keys and the node's whole `/dev/shm`.

**Cause.** With `podManagementPolicy: Parallel`, a rolling update does not look at the lower pods. `on-failure` does not outlast the Docker daemon. The slim base has no authorities.

**Fix.** The manifest says `OnDelete`, and `deploy/restart-pods` deletes a pod only while the others are ready. `OrderedReady` was no option, since no pod becomes ready alone. The guide says `unless-stopped`, and the image takes the authorities from its build stage. `subPathExpr` gives a pod only its own archive. `subPath` gives it one folder of `/dev/shm`, which the kubelet makes with the mode of the volume.

**Cost.** An update takes one more command. Each pod's first restart under the new manifest counts as a reboot, since its mark has moved. The kubelet still receives the whole secret; only a StatefulSet for each pod would avoid that.

**Tests.** `tests/test_containers.py` runs the script against a stand-in for `kubectl`, with two pods down and through a rotation, and runs the new mounts. The restart policy and the authorities are checked only as text, since no Docker or Kubernetes has run.

## The way back

**Found by** an independent tester of this fix (a model). With the image set back to `288e0d4b`, a pod never started, because that program has no `await-founding`. The tester also suspected that the secret outgrows Kubernetes' 1 MiB, and it did, since each pod's archive had the whole cluster file.

**Fix.** That container does nothing in an image without the command. Testing for a used folder would not do, since a pod may lose its volume after going back. The secret has the cluster file once, and the archives are compressed.

**Tests.** `test_pods_go_back_to_the_last_release_under_the_same_manifest` runs the real old program in the pods, and `test_the_secret_of_a_hundred_pods_is_within_the_limit_of_kubernetes` runs the guide's command.
