apiVersion: v2
name: scatterback
description: An in-memory key-value store that speaks the Redis protocol, with its backups on disk
version: 0.7.0
appVersion: 0.7.0
