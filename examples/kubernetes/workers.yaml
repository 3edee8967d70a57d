# Workers for a peer that the pods can reach. The peer creates their secret and renews it:
#
#   burstmesh credential PEER_DIR --output PEER_DIR/credential
#   cp publish-credential PEER_DIR
#
#   [launcher]    # In PEER_DIR/peer.toml, before the peer starts.
#   kind = "external"
#   credential_file = "credential"
#   publish_command = ["./publish-credential"]
#
#   [pool]
#   workers = 200    # The most that burstmesh_desired_workers asks for.
#
# KEDA starts one Job for each four desired workers. A pod ends at its idle timeout and after the
# last step, and the metric is 0 then, so none replaces it. Prometheus must scrape the peer.
apiVersion: keda.sh/v1alpha1
kind: ScaledJob
metadata:
  name: burstmesh-workers
spec:
  maxReplicaCount: 50
  triggers:
    - type: prometheus
      metadata:
        serverAddress: http://prometheus.example.org:9090
        query: burstmesh_desired_workers{instance="peer.example.org:9464"}
        threshold: "4"
  jobTargetRef:
    backoffLimit: 0
    template:
      spec:
        restartPolicy: Never
        automountServiceAccountToken: false
        enableServiceLinks: false
        terminationGracePeriodSeconds: 10
        # With the container's securityContext, this meets the "restricted" Pod Security Standard.
        securityContext:
          runAsNonRoot: true
          seccompProfile: {type: RuntimeDefault}
        containers:
          - name: workers
            image: registry.example.org/burstmesh
            args:
              - worker
              - --peer=peer.example.org:7300
              - --credential-file=/secret/credential
              - --workers=4
              - --worker-memory=2GiB
              - --idle-timeout=600
            env:
              # Audits then treat the pods of one node as one machine, also in sandboxed runtimes.
              - name: BURSTMESH_HOST
                valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            securityContext:
              allowPrivilegeEscalation: false
              capabilities: {drop: [ALL]}
            resources:
              requests: {cpu: "4"}
              # Four workers, two aggregators, two weight caches, and their two supervisors.
              limits: {memory: 16600Mi}
            volumeMounts:
              - {name: credential, mountPath: /secret, readOnly: true}
        volumes:
          - name: credential
            secret: {secretName: burstmesh}
