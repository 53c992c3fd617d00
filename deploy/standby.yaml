# Two followers, for a cluster of statefulset.yaml that was formed with ringkv init --standby. One waits while the other runs.
# Replace the URL, and create the secrets that archive.yaml names. The bucket's credentials need only read and list.
# Delete this deployment after ringkv promote.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: ringkv-follower
spec:
  replicas: 2
  selector:
    matchLabels: {app: ringkv-follower}
  template:
    metadata:
      labels: {app: ringkv-follower}
    spec:
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: ringkv-follower}
      containers:
        - name: follower
          # Replace with the image built from deploy/Containerfile, in your registry.
          image: localhost/ringkv:latest
          imagePullPolicy: IfNotPresent
          envFrom:
            - secretRef: {name: ringkv-bucket}
          args:
            - restore
            - s3://backups/prod
            - --follow
            - --cluster=ringkv-0.ringkv:7000,ringkv-1.ringkv:7000,ringkv-2.ringkv:7000
            - --credentials=/etc/ringkv/operator.pem
            - --log-format=json
          resources:
            requests: {cpu: "2", memory: 2Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credentials, mountPath: /etc/ringkv, readOnly: true}
      volumes:
        - name: credentials
          # Mode 0440: ringkv refuses a credential that other users can read.
          secret: {secretName: ringkv-operator, defaultMode: 288}
