# Example alert rules for Prometheus. They expect the scrape job to be named `tallow`.
groups:
  - name: tallow-money
    rules:
      - alert: TallowPeerHasOverdrawn
        expr: tallow_lane_loss > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.peer }} has captured {{ $value }} {{ $labels.method }} more than it is owed"
      - alert: TallowLossNearBound
        expr: tallow_lane_loss / tallow_lane_bound > 0.5
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.peer }} has taken over half its bound in {{ $labels.method }}: freeze it"
      - alert: TallowPeerOwesAnswers
        expr: tallow_lane_overdue > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.peer }} has left {{ $value }} {{ $labels.method }} unanswered: if it is gone, close its lane"
      - alert: TallowHoldLow
        expr: tallow_lane_sendable < 0.25 * tallow_lane_hold_limit and rate(tallow_lane_owed_total[30m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Little credit is left with {{ $labels.peer }} in {{ $labels.method }}"
      - alert: TallowAccountShort
        expr: tallow_hub_account_short == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The hub account cannot top up every {{ $labels.method }} lane: deposit more"
      - alert: TallowBalancesUnbacked
        expr: tallow_books_unbacked > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Customers are owed more {{ $labels.method }} than the node has: see `tallow books`"
      - alert: TallowPayoutsStuck
        expr: tallow_pending_payouts > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Payouts have been waiting for 15 minutes"

  - name: tallow-prices
    rules:
      - alert: TallowPriceStale
        expr: tallow_price_live == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The maker has no live price for an asset that it trades: check its feed"
      - alert: TallowLossBudgetNearlySpent
        expr: tallow_maker_loss / tallow_maker_loss_budget > 0.8
        labels: { severity: critical }
        annotations:
          summary: "Wrong prices have cost over 80% of the loss budget"
      - alert: TallowMoveDue
        expr: tallow_rebalance_due > 0 or tallow_hedge_due > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The treasury asks you to {{ $labels.action }} {{ $value | printf \"%.2f\" }} {{ $labels.method }}{{ $labels.asset }}"
      - alert: TallowPositionNearLimit
        expr: abs(tallow_maker_position) / tallow_maker_position_limit > 0.9
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The position in {{ $labels.asset }} is near its limit"

  - name: tallow-health
    rules:
      - alert: TallowNodeDown
        expr: up{job="tallow"} == 0 or (tallow_ready == 0 unless tallow_standby == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is down, or cannot catch up with its mirrors"
      - alert: TallowProblem
        expr: tallow_problems > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "`tallow status` at {{ $labels.instance }} lists a problem"
      - alert: TallowMirrorDown
        expr: tallow_mirror_up == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Mirror {{ $labels.mirror }} is down or behind, so the journal has one copy fewer"
      - alert: TallowSpareDown
        expr: tallow_spares_down > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "A spare mirror is down, so it could replace no other"
      - alert: TallowNoStandby
        expr: tallow_takeover_possible < tallow_has_standby
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "No standby could take over {{ $labels.instance }} now"
      - alert: TallowConfigNotInForce
        expr: tallow_config_problems > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "An edit of the config of {{ $labels.instance }} is not in force: `tallow reload` says what to run"
      - alert: TallowNoBackup
        expr: tallow_has_backup == 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps no backup: run `tallow backup set`"
      - alert: TallowBackupBehind
        expr: tallow_backup_up == 0 or tallow_backup_lag_seconds > 15
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The backup's store of {{ $labels.instance }} is down, slow or full: see `tallow status`"
      - alert: TallowBackupDamaged
        expr: increase(tallow_backup_objects_lost_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "The store of {{ $labels.instance }} has lost or damaged objects: run `tallow backup verify`"
      - alert: TallowRestoreUnfinished
        expr: tallow_restoring == 1
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "Withdrawals at {{ $labels.instance }} wait for `tallow restore --finish`"
      - alert: TallowDiskFilling
        # Mirrors give only their free bytes.
        expr: tallow_disk_days_left < 30 or predict_linear(tallow_disk_free_bytes[1d], 7 * 86400) < 0
        for: 3h
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} will soon be full"
      - alert: TallowCommitsSlow
        expr: tallow_commit_lag_seconds > 0.1 or histogram_quantile(0.9, rate(tallow_commit_seconds_bucket[5m])) > 0.1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Commits take over 100 ms: check the disks and the mirrors"
      - alert: TallowHubDown
        expr: tallow_hub_up == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The hub of {{ $labels.method }} is unreachable, so its holds get no top-ups"
      - alert: TallowPeerDown
        expr: tallow_peer_up == 0 and tallow_peer_frozen == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The link to {{ $labels.peer }} is down"
      - alert: TallowPaymentsFailing
        expr: >
          sum without (outcome) (rate(tallow_payments_total{outcome="incomplete"}[10m]))
          / sum without (outcome) (rate(tallow_payments_total[10m])) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Over 5% of payments do not complete"
      - alert: TallowBadPayments
        expr: >
          rate(tallow_payments_bad_total[1h]) / sum without (outcome) (rate(tallow_payments_total[1h])) > 0.001
          and increase(tallow_payments_bad_total[5m]) > 5
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Over one payment in a thousand at {{ $labels.instance }} fails, or takes more than 5 s"
      - alert: TallowBusy
        expr: rate(tallow_busy_total[2m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps refusing requests: {{ $labels.cause }}"
      - alert: TallowWebhookFailing
        expr: tallow_webhook_up == 0 or tallow_webhook_refused_events > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The webhook {{ $labels.webhook }} has undelivered events: see GET /v1/webhooks"
