# See "Kubernetes" in docs/operations.md. The Secrets `tidelog` and `tidelog-tls` are created separately.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: tidelog
resources:
  - volume-service.yaml
  - object-service.yaml
  - controller.yaml
  - broker.yaml
  - autoscaler.yaml
  - network-policy.yaml
patches:
  - path: node-patch.yaml
    target: {kind: StatefulSet}
configMapGenerator:
  - name: tidelog
    files: [tidelog.properties]
images:
  - name: tidelog
    newTag: 0.1.0
