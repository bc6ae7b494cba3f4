apiVersion: v2
name: mayfly
description: A Mayfly cluster of six machines in three zones. See docs/operate/kubernetes.md.
version: 0.5.0
appVersion: 0.5.0
kubeVersion: ">=1.30.0-0" # for minDomains, and a preStop hook that sleeps
