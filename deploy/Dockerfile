# From the repository's root: docker build -f deploy/Dockerfile -t tallyhouse:0.9.1 .
FROM python:3.11-bookworm AS build
WORKDIR /source
COPY pyproject.toml requirements.txt README.md ./
COPY src src
RUN python -m venv /opt/tallyhouse && /opt/tallyhouse/bin/pip install --no-cache-dir -c requirements.txt .

FROM python:3.11-slim-bookworm
COPY --from=build /opt/tallyhouse /opt/tallyhouse
ENV PATH=/opt/tallyhouse/bin:$PATH
USER 10001:10001
# Clients, HTTP and workers. Other nodes use 7010 to 7099.
EXPOSE 7000 7001 7002 7003
ENTRYPOINT ["tallyhouse"]
CMD ["serve", "/var/lib/tallyhouse/node"]
