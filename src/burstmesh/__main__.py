from burstmesh.cli.main import main

main()
