apiVersion: v2
name: phantom
description: A distributed graph analytics engine that keeps a remote copy only where it pays
type: application
version: 0.2.0
appVersion: 0.2.0
kubeVersion: ">=1.27.0-0"
