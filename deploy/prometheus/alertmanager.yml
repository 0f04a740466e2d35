# Replace the three URLs. The heartbeat must go to a service on another machine, which calls you
# when it has received nothing for three minutes: a dead machine cannot report itself.
route:
  receiver: ticket
  group_by: [alertname]
  group_wait: 10s
  group_interval: 1m
  repeat_interval: 4h
  routes:
    - matchers: ['alertname="MixvoteHeartbeat"']
      receiver: heartbeat
      group_wait: 0s
      group_interval: 30s
      repeat_interval: 30s
    - matchers: ['severity="critical"']
      receiver: pager
      repeat_interval: 15m
receivers:
  - name: heartbeat
    webhook_configs:
      - {url: "https://heartbeat.example.org/mixvote", send_resolved: false}
  - name: pager
    webhook_configs:
      - url: https://pager.example.org/mixvote
  - name: ticket
    webhook_configs:
      - url: https://tickets.example.org/mixvote
