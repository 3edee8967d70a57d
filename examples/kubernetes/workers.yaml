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
# A Deployment restarts pods that exit, so delete it after the last step.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: burstmesh-workers
spec:
  replicas: 50
  selector:
    matchLabels: {app: burstmesh-worker}
  template:
    metadata:
      labels: {app: burstmesh-worker}
    spec:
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
