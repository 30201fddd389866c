# Scrapes one cluster. A node's metrics listen on loopback until you change
# listen.metrics in its node.toml, or scrape them with an agent on its host.
# Of several groups, list every replica: each says its own group in a label.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: harrowgate-replica
    static_configs:
      - targets: [r0:7403, r1:7403, r2:7403, r3:7403, r4:7403]
  - job_name: harrowgate-edge
    static_configs:
      - targets: [e0:7503, e1:7503]
