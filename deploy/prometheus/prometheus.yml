# Scrapes one cluster. Put the prometheus-targets.json that "harrowgate init" wrote beside this file.
# A node's metrics listen on loopback, unless init was given --open-metrics, or you change listen.metrics in its node.toml.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: harrowgate # each target has the job harrowgate-replica or harrowgate-edge
    file_sd_configs:
      - files: [prometheus-targets.json]
